package org.nunatak.server.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.admission.UserLimits;
import org.nunatak.server.http.Role;

class UserLimitRulesTest {
  @Test
  void theMostSpecificEntrySetsEachLimit() {
    UserLimitRules rules =
        new UserLimitRules(
            List.of(
                "alice requests=20",
                "role:read requests=5 memory=2m",
                "* cores=0.5 memory=1g",
                "10.0.0.7 long-queries=1"));

    assertThat(rules.findLimits("alice", Role.READ))
        .isEqualTo(new UserLimits(20, Integer.MAX_VALUE, 2 << 20, 0.5));
    assertThat(rules.findLimits("10.0.0.7", Role.ADMIN))
        .isEqualTo(new UserLimits(Integer.MAX_VALUE, 1, 1 << 30, 0.5));
    assertThat(new UserLimitRules(List.of()).findLimits("alice", Role.READ))
        .isEqualTo(UserLimits.NONE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "alice",
        "memory=1g cores=1",
        "role:owner cores=1",
        "alice disk=1g",
        "alice cores",
        "alice cores=NaN",
        "alice requests=0",
        "alice requests=1.5",
        "alice memory=1k",
        "alice memory=much",
        "alice cores=1 cores=2",
        "bob cores=1"
      })
  void refusesAnInvalidEntry(String entry) {
    assertThatThrownBy(() -> new UserLimitRules(List.of("bob requests=1", entry)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("user-limits");
  }
}
