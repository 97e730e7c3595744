package org.nunatak.admin.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.io.CountingInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.commons.io.output.ProxyOutputStream;
import org.nunatak.admin.storage.DirectoryStore;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.CorruptDataException;

/**
 * A {@link BackupChain} on the machine of a command, which exchanges it with one node as streams.
 */
public final class BackupDirectory {
  /** Sends a request for {@link BackupService#streamBackup}, and opens the response. */
  @FunctionalInterface
  public interface BackupSource {
    InputStream openBackup(byte[] request) throws IOException;
  }

  private final Path path;
  private final ObjectStore store;
  private final BackupChain chain;
  private final FrameReader frameReader;
  private final LegacyChain legacyChain;

  /** Opens the directory, and creates it if it is absent. */
  public BackupDirectory(Path path) {
    this.path = path;
    store = new DirectoryStore(path, /* isShared= */ false);
    chain = new BackupChain(store);
    frameReader = new FrameReader(store);
    legacyChain = new LegacyChain(path);
  }

  /** Returns the number of the last complete backup, or 0. */
  public int getBackupCount() {
    return chain.getBackupCount();
  }

  public long readSnapshot(int number) {
    Manifest manifest = chain.findManifest(number);
    return manifest == null ? legacyChain.readManifest(number).snapshot() : manifest.snapshot();
  }

  /** Returns the value of {@link RoleDigests#HEADER} for a restore of backup {@code number}. */
  public String readRoleDigests(int number) {
    Manifest manifest = chain.findManifest(number);
    return RoleDigests.formatHeader(manifest == null ? List.of() : manifest.accessRules().roles());
  }

  public BackupSummary readSummary(int number) throws IOException {
    return chain.findManifest(number) == null
        ? legacyChain.readSummary(number)
        : chain.readSummary(number);
  }

  /** Stores the next backup. A failure leaves the earlier ones intact. */
  public BackupSummary addBackup(BackupSource source, LongConsumer byteCountListener)
      throws IOException {
    try (FileChannel lockFile =
            FileChannel.open(
                path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = lockFile.tryLock()) {
      if (lock == null) {
        throw new IOException("another backup is writing to " + path);
      }
      int number = getBackupCount() + 1;
      chain.checkLastManifest(number - 1);
      try (CountingInputStream input =
          new CountingInputStream(source.openBackup(encodeBase(number - 1)))) {
        StreamedStore.readObjects(
            input,
            (name, contents) -> {
              boolean isManifest = name.equals(BackupChain.getManifestName(number));
              if (isManifest) {
                Manifest.FORMAT
                    .decodeValue(contents, name)
                    .groupIndexesBySpan()
                    .forEach(frameReader::checkObjects);
              }
              boolean isExpected = isManifest || name.startsWith(number + "/");
              if (!isExpected || !store.createObject(name, contents)) {
                throw new CorruptDataException(
                    "%s is not a new file of backup %d".formatted(name, number));
              }
              byteCountListener.accept(input.getCount());
            });
      }
      BackupSummary summary = readSummary(number);
      chain.storeReceipt(number);
      return summary;
    }
  }

  /** Reads all backups and archives, and fails if one could not be restored. */
  public void verifyBackups() throws IOException {
    legacyChain.verifyChain(
        (int)
            IntStream.rangeClosed(1, getBackupCount())
                .takeWhile(number -> chain.findManifest(number) == null)
                .count());
    LocationVerifier verifier = new LocationVerifier(store);
    verifier.verifyStructure().forEach(verifier::verifyObject);
  }

  /**
   * Fails if an earlier release wrote the backup, and may have given it wrong terms.
   *
   * @param assumesNoRollback whether only a proof in the files counts
   */
  public void checkTerms(int number, boolean assumesNoRollback) throws IOException {
    if (chain.findManifest(number) == null) {
      legacyChain.checkNoRollback(number);
      if (!assumesNoRollback) {
        legacyChain.checkFullBackup(number);
      }
    }
  }

  /**
   * Finds damage that a whole restore of backup {@code number} would meet only after its first
   * commit.
   */
  public void verifyLaterCommits(int number) {
    Manifest manifest = chain.findManifest(number);
    if (manifest != null && !manifest.namedSnapshots().isEmpty()) {
      IndexReference.groupBySpan(
              manifest.getContentsByTimestamp().values().stream().flatMap(List::stream).toList())
          .forEach(frameReader::verifyIndexes);
    }
  }

  /** Writes one {@link RestoreStream} with exactly the contents of backup {@code number}. */
  public void writeRestoreStream(
      int number,
      boolean includesNamedSnapshots,
      OutputStream stream,
      LongConsumer byteCountListener)
      throws IOException {
    OutputStream output =
        new ProxyOutputStream(stream) {
          private long byteCount;

          @Override
          protected void afterWrite(int length) {
            byteCount += length;
            byteCountListener.accept(byteCount);
          }
        };
    BackupStream.writeHeader(output);
    Manifest manifest = chain.findManifest(number);
    if (manifest == null) {
      output.write(
          BackupStream.encodeFrame(
              new BackupFrame.EndRestore(legacyChain.copyFrames(number, output))));
      return;
    }
    try {
      writeFrames(
          manifest,
          includesNamedSnapshots ? manifest.namedSnapshots() : List.of(),
          encoded -> {
            try {
              output.write(
                  encoded.array(), encoded.arrayOffset() + encoded.position(), encoded.remaining());
            } catch (IOException failure) {
              throw new UncheckedIOException(failure);
            }
          });
    } catch (UncheckedIOException failure) {
      throw requireNonNull(failure.getCause());
    }
  }

  private void writeFrames(
      Manifest manifest, List<Manifest.NamedContents> namedSnapshots, Consumer<ByteBuffer> sink) {
    // The node mints the terms of different shards at the same time.
    frameReader.readEncodedFrames(
        TermRestorer.interleaveShards(
            manifest.termIndexes().stream()
                .flatMap(index -> index.readFrames(store).stream())
                .toList()),
        sink);
    List<IndexReference> previous = List.of();
    for (Manifest.NamedContents named : namedSnapshots) {
      writeDifference(previous, named.statementIndexes(), sink);
      sink.accept(encodeFrame(new BackupFrame.EndSnapshot(named.name())));
      previous = named.statementIndexes();
    }
    writeDifference(previous, manifest.statementIndexes(), sink);
    sink.accept(
        encodeFrame(new BackupFrame.Rules(manifest.accessRules(), manifest.shapeBindings())));
    sink.accept(encodeFrame(new BackupFrame.EndRestore(manifest.getTermDigests())));
  }

  private void writeDifference(
      List<IndexReference> source, List<IndexReference> target, Consumer<ByteBuffer> sink) {
    for (RowSelection selection : RowSelection.listDifference(source, target)) {
      if (selection.isRetraction()) {
        frameReader.readFrames(
            selection.listFrames(store),
            BackupStream.FRAME_BYTE_LIMIT,
            frame ->
                sink.accept(
                    encodeFrame(
                        new BackupFrame.Retractions(((BackupFrame.Statements) frame).segment()))));
      } else {
        frameReader.readEncodedFrames(selection.listFrames(store), sink);
      }
    }
  }

  private static ByteBuffer encodeFrame(BackupFrame frame) {
    return ByteBuffer.wrap(BackupStream.encodeFrame(frame));
  }

  private byte[] encodeBase(int number) throws IOException {
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    request.write(StreamedStore.FORMAT.createHeader());
    Manifest base = chain.findBaseManifest(number);
    if (base != null) {
      base.groupIndexesBySpan().forEach(frameReader::verifyBase);
      chain.listSupersededIndexNames(number, base).forEach(frameReader::verifySupersededIndex);
      for (String name : base.listIndexNames()) {
        copyObject(name, request);
      }
    }
    if (number > 0) {
      copyObject(BackupChain.getManifestName(number), request);
    }
    List<ArchiveRecord.Id> recordIds = new ArchiveReader(store).listIds();
    if (!recordIds.isEmpty()) {
      copyObject(recordIds.getLast().getObjectName(), request);
    }
    StreamedStore.writeEnd(request);
    return request.toByteArray();
  }

  private void copyObject(String name, OutputStream output) throws IOException {
    StreamedStore.writeObject(output, name, requireNonNull(store.readObject(name)));
  }
}
