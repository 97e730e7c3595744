package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** How commands treat the files that exist on the operator's machine. */
@Timeout(600)
class OperatorFilesTest {
  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @BeforeEach
  void startNode() throws Exception {
    program.runSuccessfully(
        """
        bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 512m
        bin/nunatak update 'INSERT DATA { <urn:s> <urn:p> <urn:o> }'
        """);
  }

  @Test
  void anExportKeepsTheLinkAndTheModeOfItsOutput() throws Exception {
    assertThat(
            program.runSuccessfully(
                """
                touch private.nq
                chmod 640 private.nq
                ln -s private.nq link.nq
                bin/nunatak export --output link.nq
                readlink link.nq
                stat -c %a private.nq
                cat private.nq
                """))
        .endsWith("private.nq\n640\n<urn:s> <urn:p> <urn:o> .\n");
  }

  @Test
  void anExportCreatesTheTargetOfADanglingLink() throws Exception {
    assertThat(
            program.runSuccessfully(
                """
                mkdir volume
                ln -s volume/all.nq link.nq
                bin/nunatak export --output link.nq
                readlink link.nq
                cat volume/all.nq
                """))
        .endsWith("volume/all.nq\n<urn:s> <urn:p> <urn:o> .\n");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anExportDoesNotReplaceTheFileOfADescriptor() throws Exception {
    assertThat(
            program.runSuccessfully(
                """
                echo earlier > all.nq
                bin/nunatak export --output /dev/stdout 2>&1 >> all.nq || cat all.nq
                """))
        .contains("is a file descriptor")
        .endsWith("earlier\n");
  }

  @Test
  void anExportByRootKeepsTheOwnerOfItsOutput() throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"));
    assertThat(
            program.runSuccessfully(
                """
                touch private.nq
                chown 1234:5678 private.nq
                bin/nunatak export --output private.nq
                touch group.nq
                chown 0:5678 group.nq
                bin/nunatak export --output group.nq
                stat -c %u:%g private.nq group.nq
                """))
        .endsWith("1234:5678\n0:5678\n");
  }
}
