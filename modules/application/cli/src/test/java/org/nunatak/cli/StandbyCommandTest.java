package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

class StandbyCommandTest {
  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @Test
  @Timeout(180)
  void followsAnArchiveAndSwitchesOver() throws Exception {
    assertThat(
            program.runSuccessfully(
                """
                mkdir shared
                options=(--nodes 1 --memory 512m --backup-roots "$PWD/shared")
                standby=http://127.0.0.1:$((PORT + 1))
                bin/nunatak cluster start "${options[@]}" --data-dir my-cluster --base-port $PORT
                trap 'bin/nunatak cluster stop --data-dir standby' EXIT
                bin/nunatak cluster start "${options[@]}" --data-dir standby --base-port $((PORT + 1))
                bin/nunatak archive "$PWD/shared/main"
                bin/nunatak standby follow "$PWD/shared/main" --endpoint $standby
                bin/nunatak update 'INSERT DATA { <u:a> <u:p> "the last commit" }'
                bin/nunatak standby switchover --primary http://127.0.0.1:$PORT --endpoint $standby
                bin/nunatak update 'INSERT DATA { <u:a> <u:p> "a later commit" }' --endpoint $standby
                bin/nunatak export --endpoint $standby
                """))
        .contains(
            "Standby at the primary's snapshot",
            "Promoted with",
            "the last commit",
            "a later commit");
    assertThat(program.runFailing("bin/nunatak update 'DROP ALL'")).contains("standby");
  }
}
