"""Compiles all modules and their tests, without static checks."""

import os
import subprocess
from pathlib import Path

from job import PROJECT_DIRECTORY

JAVA_HOME = os.environ["JAVA_HOME"]
MAVEN_COMMAND = ["mvn", "-B", "-q", "--no-transfer-progress", "-T1C"]
CLASSPATH_GOAL = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"
# In target/classes, "mvn verify" would count these classes as checked.
BUILD_DIRECTORY = "target/unchecked"


def compile_project() -> bool:
    """Returns whether the compilation succeeded."""
    command = [*MAVEN_COMMAND, "-DskipChecks", "-DskipTests", "package", CLASSPATH_GOAL]
    command += [f"-Dbuild.directory.name={BUILD_DIRECTORY}"]
    command += [f"-Dmdep.outputFile={BUILD_DIRECTORY}/classpath.txt"]
    return subprocess.run(command, cwd=PROJECT_DIRECTORY).returncode == 0


def read_classpath(module_directory: Path) -> str:
    directory = module_directory / BUILD_DIRECTORY
    libraries = (directory / "classpath.txt").read_text()
    return f"{directory}/test-classes:{directory}/classes:{libraries}"
