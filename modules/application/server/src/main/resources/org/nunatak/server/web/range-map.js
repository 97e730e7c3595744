// The dashboard's ranges, as one bar per keyspace.
import { createElement } from "./elements.js";
import { formatCount, formatRate, formatSize, sumField } from "./tables.js";

/** Narrower cells could not be pointed at, so adjacent ranges share a cell. */
const CELL_LIMIT = 200;

function describeRanges(ranges) {
  const [range] = ranges;
  const readWork = sumField(ranges, "readWorkPerSecond");
  const figures = `${formatSize(sumField(ranges, "storedBytes"))}, ${readWork ? `${formatRate(readWork)} seeks/s` : "no sampled reads"}`;
  if (ranges.length > 1) return [`${ranges.length} ranges from ${range.startKey}`, figures];
  return [
    `From ${range.startKey}`,
    figures,
    `Voters: ${range.voters.join(", ")}`,
    `Read replicas: ${range.readReplicas.join(", ") || "none"}`,
    `Filling: ${range.learners.join(", ") || "none"}`,
  ];
}

function findHighestLoad(ranges) {
  return ranges.reduce((maximum, range) => Math.max(maximum, range.readWorkPerSecond), 0);
}

function createCell(ranges, minimumBytes, maximumLoad) {
  const heat = Math.sqrt(findHighestLoad(ranges) / maximumLoad);
  const cell = createElement("span", {
    class: ranges.some((range) => range.learners.length) ? "filling" : "",
    title: describeRanges(ranges).join("\n"),
  });
  cell.style.flexGrow = sumField(ranges, "storedBytes") + minimumBytes * ranges.length;
  cell.style.backgroundColor = `color-mix(in oklab, #d1490f ${Math.round(heat * 100)}%, #bcdcf0)`;
  return cell;
}

export function showRanges(ranges) {
  const maximumLoad = Math.max(100, findHighestLoad(ranges));
  const rows = [...Map.groupBy(ranges, (range) => range.keyspace)].map(([keyspace, members]) => {
    const storedBytes = sumField(members, "storedBytes");
    const minimumBytes = 1 + storedBytes / members.length / 20;
    const groups = Map.groupBy(members, (_, index) => Math.floor(index / Math.ceil(members.length / CELL_LIMIT)));
    return createElement(
      "div",
      { class: "keyspace", title: `${formatCount(members.length)} ranges` },
      `${keyspace} · ${formatSize(storedBytes)}`,
      createElement("div", {}, ...[...groups.values()].map((group) => createCell(group, minimumBytes, maximumLoad))),
    );
  });
  document.querySelector("#ranges").replaceChildren(...rows);
}
