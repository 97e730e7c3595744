package org.nunatak.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;
import org.nunatak.server.security.ClusterCredentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the directory of a cluster's certificates and users. */
@Command(description = "Creates and maintains a cluster's certificates, users and tokens.")
final class CredentialsCommand {
  private static final String HOSTS_DESCRIPTION =
      "Names and IP addresses under which clients reach the nodes; *.DOMAIN is allowed. Loopback is always included.";

  @Command(
      name = "create",
      description =
          "Creates a certificate authority, a node certificate and the users admin, write and read.")
  void createCredentials(
      @Parameters(paramLabel = "DIR") Path directory,
      @Option(
              names = "--hosts",
              paramLabel = "HOST",
              split = ",",
              defaultValue = "localhost",
              description = HOSTS_DESCRIPTION)
          List<String> hosts)
      throws IOException, GeneralSecurityException {
    ClusterCredentials credentials = new ClusterCredentials(directory);
    credentials.createCredentials(hosts);
    CommandOutcome.recordChange();
    System.out.printf(
        """
        Created credentials in %s.
        Nodes:    copy %s to each machine and pass it as --credentials
        Clients:  export NUNATAK_CA_FILE=%s NUNATAK_TOKEN_FILE=%s
        """,
        directory,
        credentials.getNodeCredentials().directory(),
        credentials.getCaFile().toAbsolutePath(),
        credentials.getTokenFile("admin").toAbsolutePath());
  }

  @Command(name = "renew", description = "Issues a new node certificate from the same authority.")
  void renewCertificate(
      @Parameters(paramLabel = "DIR") Path directory,
      @Option(
              names = "--hosts",
              paramLabel = "HOST",
              split = ",",
              required = true,
              description = HOSTS_DESCRIPTION)
          List<String> hosts)
      throws IOException, GeneralSecurityException {
    ClusterCredentials credentials = new ClusterCredentials(directory);
    credentials.issueNodeCertificate(hosts);
    CommandOutcome.recordChange();
    System.out.println(
        "Copy "
            + credentials.getNodeCredentials().directory()
            + " to each machine and restart the nodes one at a time.");
  }

  @Command(name = "add-user", description = "Adds a user, or replaces the role and token of one.")
  void addUser(
      @Parameters(paramLabel = "DIR") Path directory,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              required = true,
              description =
                  "read, write or admin, on all graphs; or restricted, to what `nunatak roles` grants.")
          Role role)
      throws IOException {
    ClusterCredentials credentials = new ClusterCredentials(directory);
    credentials.addUser(new Principal(name, role));
    System.out.println("The token is in " + credentials.getTokenFile(name) + ".");
    printDistributionHint(credentials);
  }

  @Command(name = "remove-user", description = "Removes a user.")
  void removeUser(
      @Parameters(paramLabel = "DIR") Path directory, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    ClusterCredentials credentials = new ClusterCredentials(directory);
    credentials.removeUser(name);
    printDistributionHint(credentials);
  }

  private static void printDistributionHint(ClusterCredentials credentials) {
    CommandOutcome.recordChange();
    System.out.println(
        "Copy "
            + credentials.getNodeCredentials().directory().resolve("users")
            + " to each machine; running nodes reload it.");
  }
}
