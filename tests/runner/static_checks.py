"""Lists the jobs of the formatters, linters and type checkers."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

from build import BUILD_DIRECTORY, CLASSPATH_GOAL, JAVA_HOME, MAVEN_COMMAND, read_classpath
from job import PROJECT_DIRECTORY, SKIP_EXIT_STATUS, Job

PYTHON_LINTERS = {"black": "--check --line-length 100", "flake8": "", "mypy": ""}
# The execution of the compiler plugin in pom.xml for each directory of src/.
COMPILER_EXECUTIONS = {"main": "default-compile", "test": "default-testCompile"}


def list_check_jobs() -> Iterator[Job]:
    # The enforcer plugin runs in the phase "validate".
    maven_command = [*MAVEN_COMMAND, "--fail-at-end", "validate", "spotless:check"]
    yield Job("checks", "format", maven_command)
    yield Job("checks", "issue-list", [sys.executable, "-B", "tests/known-issues/issue_list.py"])
    yield from list_error_prone_jobs()
    yield from list_python_linter_jobs()


def list_error_prone_jobs() -> Iterator[Job]:
    """Calls javac as the profile "checks" does, but for all modules at once.

    Maven would wait for each module's dependencies, which takes ten minutes.
    """
    pom_text = (PROJECT_DIRECTORY / "pom.xml").read_text()
    pom = ElementTree.fromstring(re.sub(r' xmlns="[^"]*"', "", pom_text))
    (plugin,) = pom.findall(".//profile[id='checks']//plugin[artifactId='maven-compiler-plugin']")
    properties = {element.tag: element.text or "" for element in pom.findall("properties/*")}
    jvm_options = (PROJECT_DIRECTORY / ".mvn/jvm.config").read_text().split()
    javac = [f"{JAVA_HOME}/bin/java", "-Xmx2g", *jvm_options, "com.sun.tools.javac.Main"]
    javac += ["--release", properties["maven.compiler.release"], "-d", "{tmp}", "-implicit:none"]
    javac += ["-processorpath", resolve_processor_path(plugin)]
    for source_set, execution_id in COMPILER_EXECUTIONS.items():
        options = [
            re.sub(r"\$\{(.*?)}", lambda match: properties[str(match[1])], argument.text or "")
            for parent in (".", f"executions/execution[id='{execution_id}']")
            for argument in plugin.findall(f"{parent}/configuration/compilerArgs/arg")
        ]
        for source_root in sorted(PROJECT_DIRECTORY.glob(f"modules/*/*/src/{source_set}/java")):
            module_directory = source_root.parents[2]
            sources = sorted(map(str, source_root.rglob("*.java")))
            command = [*javac, *options, "-cp", read_classpath(module_directory), *sources]
            if sources:
                yield Job("checks", f"errorprone-{module_directory.name}-{source_set}", command)


def resolve_processor_path(compiler_plugin: ElementTree.Element) -> str:
    """Has Maven fetch the plugin's annotationProcessorPaths, as the dependencies of a project."""
    dependencies = "".join(
        ElementTree.tostring(path, "unicode").replace("path>", "dependency>")
        for path in compiler_plugin.findall(".//annotationProcessorPaths/path")
    )
    directory = PROJECT_DIRECTORY / BUILD_DIRECTORY
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "processors.xml").write_text(
        "<project><modelVersion>4.0.0</modelVersion><groupId>org.nunatak</groupId>"
        "<artifactId>processors</artifactId><version>1</version>"
        f"<dependencies>{dependencies}</dependencies></project>"
    )
    command = [*MAVEN_COMMAND, "-f", "processors.xml", CLASSPATH_GOAL]
    subprocess.run([*command, "-Dmdep.outputFile=processors.txt"], cwd=directory, check=True)
    return (directory / "processors.txt").read_text()


def list_python_linter_jobs() -> Iterator[Job]:
    """Uses the system's packages, which .ci/run installs, since other versions have other rules."""
    for parent_name in ("tests", "benchmarks"):
        for configuration_path in sorted(PROJECT_DIRECTORY.glob(f"{parent_name}/**/setup.cfg")):
            directory = configuration_path.parent
            for linter, options in PYTHON_LINTERS.items():
                command = [f"/usr/bin/{linter}", *options.split(), "."]
                if not Path(command[0]).exists():
                    script = f"echo {command[0]} is not installed; exit {SKIP_EXIT_STATUS}"
                    command = ["sh", "-c", script]
                yield Job("checks", f"{linter}-{directory.name}", command, directory)
