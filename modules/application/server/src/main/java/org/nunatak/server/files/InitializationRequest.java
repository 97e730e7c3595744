package org.nunatak.server.files;

import java.nio.file.Path;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileFormat;

/**
 * A file that stands for {@code nunatak cluster init}, written by a program that creates the data
 * directories and has no access token. Unlike a setting, it cannot outlive the directory.
 */
public final class InitializationRequest {
  private static final String FILE_NAME = "initialize";
  private static final FileFormat FORMAT = new FileFormat("initialization-request", 1);

  private InitializationRequest() {}

  public static void writeRequest(Path dataDirectory) {
    FORMAT.writeFile(new FileDisk(dataDirectory), FILE_NAME, new byte[0]);
  }

  public static boolean isPresent(Disk disk) {
    return disk.exists(FILE_NAME);
  }

  public static void deleteRequest(Disk disk) {
    disk.delete(FILE_NAME);
  }
}
