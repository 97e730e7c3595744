// The dashboard's backups, exports, restores and archives.
import { fetchJson, showMessage } from "./elements.js";
import { createAlert, fillTable, formatCount, formatSeconds, formatSize } from "./tables.js";

const ENDED_JOB_LIMIT = 5;

function formatProgress({ result, archiveLagSeconds, completedTaskCount, taskCount }) {
  if (archiveLagSeconds != null) return `${formatSeconds(archiveLagSeconds * 1000)} behind`;
  if (result) return `${formatCount(result.statementCount)} statements, ${formatSize(result.byteCount)}`;
  return taskCount ? `${formatCount(completedTaskCount)} of ${formatCount(taskCount)} tasks planned so far` : "";
}

export async function refreshJobs(signal) {
  try {
    const jobs = (await fetchJson("jobs", {}, signal)).sort((first, second) => Date.parse(second.startTime) - Date.parse(first.startTime));
    const { running = [], ended = [] } = Object.groupBy(jobs, (job) => (job.status === "running" ? "running" : "ended"));
    fillTable(document.querySelector("#jobs"), [...running, ...ended.slice(0, ENDED_JOB_LIMIT)], {
      Job: (job) => `${job.kind} ${job.id}`,
      Location: (job) => job.location,
      User: (job) => job.user,
      Started: (job) => job.startTime,
      Status: (job) => job.status,
      Progress: formatProgress,
      Problem: (job) => createAlert(job.problem),
    });
    showMessage("#job-error");
  } catch (error) {
    showMessage("#job-error", `Cannot read the jobs: ${error.message}`);
  }
}
