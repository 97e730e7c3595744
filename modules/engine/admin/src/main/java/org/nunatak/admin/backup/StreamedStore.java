package org.nunatak.admin.backup;

import static java.util.Objects.requireNonNull;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UTFDataFormatException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.FileFormat;

/**
 * A {@link BackupDirectory} as the node at the other end of one request sees it. The request has
 * the last manifest, its indexes and the last archive record, and the response gets the new
 * objects.
 *
 * <p>Both are a {@link FileFormat} header and objects, each as its name, length, CRC-32C and
 * contents. An empty name ends them.
 */
final class StreamedStore implements ObjectStore {
  static final FileFormat FORMAT = new FileFormat("backup-objects", 1);

  private final Map<String, byte[]> metadataByName = new ConcurrentHashMap<>();
  private final Supplier<OutputStream> outputSupplier;
  private @Nullable OutputStream output;

  /**
   * Reads {@code input}. Opens the response only for the first object, so that a refusal has a
   * status.
   */
  StreamedStore(InputStream input, Supplier<OutputStream> outputSupplier) throws IOException {
    this.outputSupplier = outputSupplier;
    readObjects(input, metadataByName::put);
  }

  static void writeObject(OutputStream stream, String name, byte[] contents) throws IOException {
    DataOutputStream output = new DataOutputStream(stream);
    output.writeUTF(name);
    output.writeInt(contents.length);
    output.writeInt(Checksums.computeChecksum(contents, 0, contents.length));
    output.write(contents);
  }

  static void writeEnd(OutputStream stream) throws IOException {
    new DataOutputStream(stream).writeUTF("");
  }

  static void readObjects(InputStream stream, BiConsumer<String, byte[]> consumer)
      throws IOException {
    if (!Arrays.equals(stream.readNBytes(FileFormat.HEADER_BYTES), FORMAT.createHeader())) {
      throw new CorruptDataException("the backup command and the node must be of the same release");
    }
    DataInputStream input = new DataInputStream(stream);
    try {
      for (String name = input.readUTF(); !name.isEmpty(); name = input.readUTF()) {
        int length = input.readInt();
        int checksum = input.readInt();
        byte[] contents = input.readNBytes(Math.max(0, length));
        Checksums.verifyChecksum(
            checksum,
            Checksums.computeChecksum(contents, 0, contents.length),
            "the backup stream",
            0);
        consumer.accept(name, contents);
      }
    } catch (EOFException | UTFDataFormatException failure) {
      throw new CorruptDataException("the backup stream is truncated or damaged", failure);
    }
  }

  @Override
  public synchronized boolean createObject(String name, byte[] contents) {
    if (!isData(name)) {
      metadataByName.put(name, contents);
    }
    try {
      if (output == null) {
        output = outputSupplier.get();
        output.write(FORMAT.createHeader());
      }
      writeObject(output, name, contents);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return true;
  }

  synchronized void endResponse() throws IOException {
    writeEnd(requireNonNull(output));
  }

  @Override
  public byte @Nullable [] readObject(String name) {
    return metadataByName.get(name);
  }

  @Override
  public byte[] readRange(String name, long offset, int length) {
    throw new UnsupportedOperationException("the client sends no data object");
  }

  @Override
  public long getSize(String name) {
    byte[] contents = metadataByName.get(name);
    return contents != null ? contents.length : ABSENT;
  }

  @Override
  public List<String> listNames(String directory) {
    return metadataByName.keySet().stream()
        .filter(name -> name.startsWith(directory))
        .map(name -> name.substring(directory.length()))
        .filter(name -> !name.contains("/"))
        .toList();
  }

  @Override
  public String toString() {
    return "the request";
  }

  private static boolean isData(String name) {
    return name.endsWith(".data");
  }
}
