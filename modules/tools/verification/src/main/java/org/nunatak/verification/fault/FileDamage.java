package org.nunatak.verification.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.random.RandomGenerator;

/** A way to damage one file. */
enum FileDamage {
  /** Also applies to a directory. */
  DELETE,
  TRUNCATE,
  FLIP,
  /** Puts an older file of the same kind under the name. */
  REPLACE;

  /** The damage at the end of a log is the hardest to tell from a torn write. */
  private static final int TAIL_BYTES = 64;

  /**
   * Damages {@code file} and returns a description.
   *
   * @param olderFile the source of {@link #REPLACE}
   * @param unusedPath a path outside the data directory, on the same file system
   */
  String apply(Path file, Path olderFile, Path unusedPath, RandomGenerator random)
      throws IOException {
    switch (this) {
      case DELETE -> {
        // A running node creates and deletes files in a directory until it is renamed.
        Files.move(file, unusedPath, StandardCopyOption.ATOMIC_MOVE);
        MoreFiles.deleteRecursively(unusedPath, RecursiveDeleteOption.ALLOW_INSECURE);
      }
      case REPLACE -> Files.copy(olderFile, file, StandardCopyOption.REPLACE_EXISTING);
      case TRUNCATE -> {
        long size = random.nextInt(4) == 0 ? 0 : chooseOffset(file, random);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.truncate(size);
        }
        return "TRUNCATE to " + size + " bytes";
      }
      case FLIP -> {
        long offset = chooseOffset(file, random);
        try (RandomAccessFile contents = new RandomAccessFile(file.toFile(), "rw")) {
          contents.seek(offset);
          int value = contents.read();
          contents.seek(offset);
          contents.write(value ^ (1 << random.nextInt(Byte.SIZE)));
        }
        return "FLIP at offset " + offset;
      }
    }
    return name();
  }

  /** Chooses an offset before the zeros that pad a log, half of the time close to them. */
  private static long chooseOffset(Path file, RandomGenerator random) throws IOException {
    long end;
    try (RandomAccessFile contents = new RandomAccessFile(file.toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(contents.length(), 1 << 20)];
      contents.seek(contents.length() - tail.length);
      long tailOffset = contents.getFilePointer();
      contents.readFully(tail);
      int length = tail.length;
      while (length > 1 && tail[length - 1] == 0) {
        length--;
      }
      end = Math.max(1, tailOffset + length);
    }
    return random.nextLong(random.nextBoolean() ? 0 : Math.max(0, end - TAIL_BYTES), end);
  }
}
