package org.nunatak.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.server.http.Json;
import org.nunatak.server.security.RoleDefinition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the roles that grant permissions on graphs. */
@Command(description = "Lists, sets and removes the roles that grant access to graphs.")
final class RolesCommand {
  private static final String PATH = "/roles";
  private static final String ADVICE = "Check the output of 'nunatak roles list'.";

  /** The members and grants of one role. */
  static final class RoleOptions {
    @Option(
        names = "--user",
        paramLabel = "NAME",
        description = "A restricted user, oidc/NAME, or (anonymous). Repeatable.")
    List<String> users = new ArrayList<>();

    @Option(
        names = "--group",
        paramLabel = "NAME",
        description = "A group of the identity provider. Repeatable.")
    List<String> groups = new ArrayList<>();

    @Option(
        names = "--read",
        paramLabel = "GRAPHS",
        description = "An IRI, PREFIX*, default, or * for all graphs. Repeatable.")
    List<String> readableGraphs = new ArrayList<>();

    @Option(
        names = "--write",
        paramLabel = "GRAPHS",
        description = "Like --read, and also permits changes.")
    List<String> writableGraphs = new ArrayList<>();

    @Option(names = "--admin", description = "Makes the members administrators.")
    boolean isAdministrator;

    @Option(
        names = "--storage-order",
        description = "Streams unsorted results, whose order reveals terms of hidden graphs.")
    boolean allowsStorageOrder;
  }

  @Command(name = "list", description = "Shows each role's members and grants.")
  void listRoles(@Mixin EndpointOptions endpoint) throws IOException {
    TextTable table = new TextTable("ROLE", "USERS", "GROUPS", "READ", "WRITE", "ADMIN", "ORDER");
    endpoint
        .createClient()
        .createRequest("GET", PATH)
        .sendForJson(RoleDefinition.Listing.class)
        .roles()
        .forEach((name, role) ->
            table.addRow(
                name,
                formatList(role.users()),
                formatList(role.groups()),
                formatList(role.read()),
                formatList(role.write()),
                role.admin() ? "yes" : "no",
                role.storageOrder() ? "storage" : "terms"));
    System.out.print(table.formatRows());
  }

  @Command(name = "set", description = "Creates a role, or replaces all its members and grants.")
  void setRole(
      @Mixin EndpointOptions endpoint,
      @Parameters(paramLabel = "ROLE") String name,
      @Mixin RoleOptions options)
      throws IOException {
    RoleDefinition definition =
        new RoleDefinition(
            options.users,
            options.groups,
            options.readableGraphs,
            options.writableGraphs,
            options.isAdministrator,
            options.allowsStorageOrder);
    WriteRequests.sendWrite(
        endpoint
            .createClient()
            .createRequest("PUT", PATH)
            .addParameter("name", name)
            .setBody("application/json", Json.MAPPER.writeValueAsBytes(definition)),
        ADVICE);
    System.out.println("Set role " + name);
  }

  @Command(name = "remove", description = "Removes a role.")
  void removeRole(@Mixin EndpointOptions endpoint, @Parameters(paramLabel = "ROLE") String name)
      throws IOException {
    WriteRequests.sendWrite(
        endpoint.createClient().createRequest("DELETE", PATH).addParameter("name", name), ADVICE);
    System.out.println("Removed role " + name);
  }

  private static String formatList(List<String> values) {
    return values.isEmpty() ? "-" : String.join(" ", values);
  }
}
