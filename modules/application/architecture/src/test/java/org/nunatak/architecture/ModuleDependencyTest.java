package org.nunatak.architecture;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noFields;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.cli.Main;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;

/** Checks the rules on dependencies that the Maven module graph alone does not enforce. */
class ModuleDependencyTest {
  private static final JavaClasses CLASSES = new ClassFileImporter().importPackages("org.nunatak");

  /** The modules that run in the simulation. */
  private static final String[] PROTOCOL_MODULES =
      getPackages(
          "lexicon",
          "storage",
          "log",
          "protocol",
          "placement",
          "sequencer",
          "replica",
          "gateway",
          "readcopy",
          "node");

  @Test
  void modulesDependOneWay() {
    slices().matching("org.nunatak.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"storage", "sequencer", "gateway"})
  void packagesOfAModuleDependOneWay(String module) {
    slices()
        .matching("org.nunatak.(**)")
        .should()
        .beFreeOfCycles()
        .check(CLASSES.that(resideInAnyPackage(getPackages(module))));
  }

  @Test
  void workloadsAndCheckersUseOnlyThePublicInterface() {
    noClasses()
        .that()
        .resideInAnyPackage(getPackages("bench", "verification"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            Stream.concat(
                    Arrays.stream(PROTOCOL_MODULES),
                    Arrays.stream(
                        getPackages(
                            "term",
                            "expression",
                            "query",
                            "shacl",
                            "load",
                            "sparql",
                            "admin",
                            "server")))
                .toArray(String[]::new))
        .check(CLASSES);
  }

  @Test
  void requestProcessingReachesTheLogOnlyThroughTheGateway() {
    noClasses()
        .that()
        .resideInAnyPackage(
            getPackages("expression", "query", "shacl", "load", "sparql", "admin", "server"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(getPackages("log", "sequencer", "placement"))
        .check(CLASSES);
  }

  @Test
  void protocolCodeTakesTimeAndThreadsFromItsEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_MODULES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Thread.class, "start")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Executors.class, ThreadLocalRandom.class, Files.class)
        .check(CLASSES);
  }

  @Test
  void onlyNodeMemoryAsksTheJvmForItsHeapSize() {
    noClasses()
        .that()
        .doNotHaveSimpleName("NodeMemory")
        .should()
        .callMethod(Runtime.class, "maxMemory")
        .orShould()
        .callMethod(MemoryUsage.class, "getMax")
        .check(CLASSES);
  }

  /** Other code takes its node's {@link NodeMemory}, or a {@code SizeLimit}. */
  @Test
  void onlyEntryPointsReadTheHeapSizeOfTheProcess() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "org.nunatak.runtime..", "org.nunatak.cli..", "org.nunatak.load.client..")
        .should()
        .callMethod(NodeMemory.class, "getProcessHeapBytes")
        .check(CLASSES);
  }

  /** With the root locale from the first statement on, no format or library depends on LANG. */
  @Test
  void onlyTheEntryPointSetsTheLocale() {
    var setsLocale = target(name("setDefault")).and(target(owner(type(Locale.class))));
    classes()
        .that()
        .areAssignableTo(Main.class)
        .should()
        .callMethodWhere(setsLocale)
        .check(CLASSES);
    noClasses()
        .that()
        .areNotAssignableTo(Main.class)
        .should()
        .callMethodWhere(setsLocale)
        .check(CLASSES);
  }

  @Test
  void noMemoryAccountIsStatic() {
    noFields()
        .that()
        .areStatic()
        .should()
        .haveRawType(assignableTo(MemoryAccount.class).or(assignableTo(AccountedCache.class)))
        .check(CLASSES);
  }

  private static String[] getPackages(String... modules) {
    return Arrays.stream(modules)
        .map(module -> "org.nunatak." + module + "..")
        .toArray(String[]::new);
  }
}
