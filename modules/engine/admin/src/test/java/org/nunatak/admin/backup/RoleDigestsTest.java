package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.AccessRules.GraphRole;
import org.nunatak.protocol.GraphPermissions;
import org.nunatak.protocol.GraphScope;

class RoleDigestsTest {
  private static final GraphRole READER = createRole("reader", "ada", false);
  private static final GraphRole OPERATOR = createRole("operator", "bob", true);
  private static final String HEADER = RoleDigests.formatHeader(List.of(OPERATOR, READER));

  @Test
  void selectsTheRolesOfTheBackupBesideAnotherAdministratorRole() {
    List<GraphRole> clusterRoles = List.of(createRole("local", "eve", true), OPERATOR, READER);

    assertThat(RoleDigests.selectEqualRoles(clusterRoles, HEADER))
        .containsExactlyInAnyOrder(OPERATOR, READER);
  }

  @Test
  void selectsNoRoleThatDiffersOrHasNoDigest() {
    List<GraphRole> clusterRoles =
        List.of(createRole("operator", "eve", true), createRole("reader", "eve", false));

    assertThat(RoleDigests.selectEqualRoles(clusterRoles, HEADER)).isEmpty();
    assertThat(RoleDigests.selectEqualRoles(List.of(OPERATOR, READER), "")).isEmpty();
  }

  @Test
  void theHeaderLengthIsBounded() {
    List<GraphRole> roles =
        IntStream.range(0, 1000)
            .mapToObj(index -> createRole("role" + index, "ada", index % 2 == 0))
            .toList();

    assertThat(RoleDigests.formatHeader(roles)).hasSizeLessThan(1100);
  }

  private static GraphRole createRole(String name, String user, boolean isAdministrator) {
    return new GraphRole(
        name,
        List.of(user),
        List.of(),
        new GraphPermissions(GraphScope.ALL, GraphScope.NONE, isAdministrator));
  }
}
