package org.nunatak.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.KeyManagerFactory;
import org.nunatak.rpc.MutualTls;

/** The directory that every node gets: the authority, the node certificate and key, the users. */
public record NodeCredentials(Path directory) {
  /** Accepts the node directory itself, or the operator's directory that contains it. */
  public static NodeCredentials findCredentials(Path directory) {
    NodeCredentials nested = new ClusterCredentials(directory).getNodeCredentials();
    return Files.exists(nested.getUserFile()) ? nested : new NodeCredentials(directory);
  }

  public UserFile readUsers() throws IOException {
    return new UserFile(getUserFile());
  }

  public KeyManagerFactory readKeyManagers() throws IOException {
    return PemFiles.readKeyManagers(getCertificateFile(), getKeyFile());
  }

  public MutualTls readMutualTls() throws IOException {
    return MutualTls.load(readKeyManagers(), getCaFile());
  }

  /** Returns bytes that every node has and no client does. */
  public byte[] readSharedSecret() throws IOException {
    return Files.readAllBytes(getKeyFile());
  }

  public Path getCaFile() {
    return directory.resolve("ca.pem");
  }

  Path getCertificateFile() {
    return directory.resolve("certificate.pem");
  }

  Path getKeyFile() {
    return directory.resolve("key.pem");
  }

  Path getUserFile() {
    return directory.resolve("users");
  }
}
