package org.nunatak.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.nunatak.runtime.DurableFiles;
import org.nunatak.server.files.TextFiles;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;

/**
 * The operator's directory of credentials.
 *
 * <pre>
 * ca.pem      the certificate that clients trust
 * ca-key.pem  its key, which no node needs
 * NAME.token  the token of each user
 * node/       what every node needs; see {@link NodeCredentials}
 * .lock       an empty file; see {@link CredentialsLock}
 * </pre>
 */
public record ClusterCredentials(Path directory) {
  private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");

  /** Creates the authority, the node certificate and one user per role, named after it. */
  public void createCredentials(List<String> hosts) throws IOException, GeneralSecurityException {
    checkHosts(hosts);
    DurableFiles.createDirectories(directory);
    try (CredentialsLock _ = CredentialsLock.acquireLock(directory)) {
      deleteTemporaryFiles();
      checkArgument(
          !Files.exists(getCaFile()) && !Files.exists(getNodeCredentials().directory()),
          "%s already holds credentials",
          directory);
      CertificateAuthority authority = CertificateAuthority.createAuthority();
      PemFiles.writePrivateKey(getCaKeyFile(), authority.privateKey());
      PemFiles.writeCertificate(getCaFile(), authority.certificate());
      PemFiles.writeCertificate(getNodeCredentials().getCaFile(), authority.certificate());
      writeNodeCertificate(authority, hosts, TextFiles::writePrivateText);
      for (Role role : List.of(Role.ADMIN, Role.WRITE, Role.READ)) {
        writeUser(new Principal(role.toString(), role));
      }
    }
  }

  /**
   * Replaces the node certificate. Nodes with the old one and with the new one trust each other.
   */
  public void issueNodeCertificate(List<String> hosts)
      throws IOException, GeneralSecurityException {
    issueNodeCertificate(hosts, TextFiles::writePrivateText);
  }

  void issueNodeCertificate(List<String> hosts, PemFiles.TextWriter writer)
      throws IOException, GeneralSecurityException {
    checkHosts(hosts);
    CertificateAuthority authority =
        new CertificateAuthority(
            TrustedCertificates.readCertificates(getCaFile())[0],
            PemFiles.readPrivateKeys(getCaKeyFile()).getFirst());
    try (CredentialsLock _ = CredentialsLock.acquireLock(directory)) {
      deleteTemporaryFiles();
      writeNodeCertificate(authority, hosts, writer);
    }
  }

  /** Adds a user, or gives an existing one a new role and token. */
  public void addUser(Principal user) throws IOException {
    checkArgument(Files.exists(getCaFile()), "%s holds no credentials", directory);
    try (CredentialsLock _ = CredentialsLock.acquireLock(directory)) {
      deleteTemporaryFiles();
      writeUser(user);
    }
  }

  public void removeUser(String name) throws IOException {
    Path userFile = getNodeCredentials().getUserFile();
    checkArgument(Files.exists(userFile), "%s holds no credentials", directory);
    try (CredentialsLock _ = CredentialsLock.acquireLock(directory)) {
      deleteTemporaryFiles();
      UserFile.removeUser(userFile, name);
      Files.deleteIfExists(getTokenFile(name));
    }
  }

  /** An interrupted command can leave a copy of a key or token. The caller holds the lock. */
  private void deleteTemporaryFiles() throws IOException {
    TextFiles.deleteTemporaryFiles(directory);
    TextFiles.deleteTemporaryFiles(getNodeCredentials().directory());
  }

  private void writeNodeCertificate(
      CertificateAuthority authority, List<String> hosts, PemFiles.TextWriter writer)
      throws IOException, GeneralSecurityException {
    Set<String> allHosts = new LinkedHashSet<>(hosts);
    allHosts.addAll(LOOPBACK_HOSTS);
    KeyPair keyPair = CertificateAuthority.generateKeyPair();
    NodeCredentials node = getNodeCredentials();
    PemFiles.replaceKeyPair(
        node.getCertificateFile(),
        node.getKeyFile(),
        authority.issueNodeCertificate(keyPair.getPublic(), allHosts),
        keyPair.getPrivate(),
        writer);
  }

  private void writeUser(Principal user) throws IOException {
    String token = UserFile.addUser(getNodeCredentials().getUserFile(), user);
    TextFiles.writePrivateText(getTokenFile(user.name()), token + "\n");
  }

  public NodeCredentials getNodeCredentials() {
    return new NodeCredentials(directory.resolve("node"));
  }

  public Path getCaFile() {
    return directory.resolve("ca.pem");
  }

  public Path getTokenFile(String userName) {
    return directory.resolve(userName + ".token");
  }

  private Path getCaKeyFile() {
    return directory.resolve("ca-key.pem");
  }

  private static void checkHosts(List<String> hosts) {
    for (String host : hosts) {
      checkArgument(
          InetAddresses.isInetAddress(host) || host.matches("(\\*\\.)?[\\w-]+(\\.[\\w-]+)*"),
          "host '%s' must be an IP address, a DNS name or *.DOMAIN, without a port",
          host);
    }
  }
}
