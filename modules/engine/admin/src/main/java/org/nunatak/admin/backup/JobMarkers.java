package org.nunatak.admin.backup;

import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobService;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.storage.ObjectFormat;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.StoreException;

/**
 * Binds a job that writes to one storage and one cluster. Its marker is stored once, before the job
 * exists, so no other storage can have it. Methods block.
 */
record JobMarkers(Gateway gateway, StorageRoots roots) {
  /** The contents of a marker. They show a recovery that release 0.4.0 has applied. */
  record Origin(long clusterId) {}

  private static final ObjectFormat<Origin> FORMAT =
      new ObjectFormat<>(new FileFormat("job-marker", 1), Codecs.of(Origin.class));

  /** {@code pathPrefix} is the directory of the job's own objects, and ends in {@code /}. */
  void createMarker(String location, String pathPrefix, long jobId) {
    FORMAT.createValue(
        roots.openStore(location),
        getMarkerName(pathPrefix, jobId),
        new Origin(gateway.getClusterId()));
  }

  /**
   * Returns the job's location, and fails if the cluster was recovered since its start, because its
   * position may then name another snapshot.
   *
   * @param planName the marker of a job that release 0.4.0 has started
   */
  SharedLocation findLocation(RunningJob job, String pathPrefix, String planName) {
    JobRequest request = job.getState().request();
    String markerName = getMarkerName(pathPrefix, job.getId());
    SharedLocation location = new SharedLocation(request.location(), markerName);
    Origin origin;
    try {
      origin = FORMAT.readValue(roots.openStore(location), markerName);
    } catch (StoreException failure) {
      SharedLocation planLocation = new SharedLocation(request.location(), planName);
      if (lacksMarker(planLocation, markerName)) {
        return planLocation;
      }
      if (job.getState().checkpoint() instanceof JobCheckpoint.Archive archive) {
        // Release 0.4.0 needs no plan once the archive's first backup is complete.
        SharedLocation backupLocation =
            new SharedLocation(
                request.location(), BackupChain.getManifestName(archive.backupNumber()));
        if (lacksMarker(backupLocation, markerName)) {
          Manifest backup =
              new BackupChain(roots.openStore(backupLocation)).findManifest(archive.backupNumber());
          if (backup != null && backup.jobId() == job.getId()) {
            checkCluster(backup.clusterId());
            return backupLocation;
          }
        }
      }
      throw failure;
    }
    checkCluster(origin.clusterId());
    return location;
  }

  private void checkCluster(long clusterId) {
    if (clusterId != gateway.getClusterId()) {
      throw new StoreException(StoreException.Code.INVALID_INPUT, JobService.RECOVERY_PROBLEM);
    }
  }

  /** Returns whether the storage has the marker of {@code location}, but not {@code markerName}. */
  private boolean lacksMarker(SharedLocation location, String markerName) {
    try {
      return !roots.openStore(location).hasObject(markerName);
    } catch (StoreException _) {
      return false;
    }
  }

  private static String getMarkerName(String pathPrefix, long jobId) {
    return pathPrefix + jobId + ".start";
  }
}
