package org.nunatak.node;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileFormat;

/**
 * A file outside the data directory, in which a node without a join list records its peers. See
 * {@link JoinList}.
 *
 * @param directorySupplier opens the directory of the file, which other nodes never need
 * @param isOnThisMachine whether a peer would be lost together with the file
 */
public record PeerFile(
    Supplier<Disk> directorySupplier, String fileName, Predicate<Peer> isOnThisMachine) {
  private record Contents(List<Peer> peers) {}

  private static final FileFormat FORMAT = new FileFormat("peer-list", 1);
  private static final Codec<Contents> CODEC = Codecs.of(Contents.class);

  /** Returns the file {@code DIR.peers} for the data directory {@code DIR}. */
  public static PeerFile locateBeside(Path dataDirectory, Predicate<Peer> isOnThisMachine) {
    Path directory = dataDirectory.toAbsolutePath().normalize();
    return new PeerFile(
        () -> new FileDisk(directory.resolve("..").normalize()),
        directory.getFileName() + ".peers",
        isOnThisMachine);
  }

  /** Returns the recorded peers, or none if the file is absent. */
  List<Peer> readPeers() {
    byte[] bytes = FORMAT.readFile(directorySupplier.get(), fileName);
    return bytes == null ? List.of() : CODEC.decode(bytes).peers();
  }

  void writePeers(List<Peer> peers) {
    FORMAT.writeFile(directorySupplier.get(), fileName, CODEC.encode(new Contents(peers)));
  }
}
