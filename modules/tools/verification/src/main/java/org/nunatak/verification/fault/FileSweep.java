package org.nunatak.verification.fault;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Chooses the file and the damage of each fault that damages a file, so that every kind of file
 * gets every kind of damage. A kind is a path without its numbers; it is learned from the data
 * directory, so a new kind of file is covered without a change here.
 */
public final class FileSweep {
  private static final Pattern NUMBER =
      Pattern.compile("[0-9]+-[0-9a-f]{8}(?=\\.)|[0-9]+|SPO|POS|OSP|GSPO");

  /** Longer than the interval between the workload's loads, whose files exist for seconds. */
  private static final Duration FILE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private record Entry(Path path, BasicFileAttributes attributes) {}

  private record Case(FaultKind fault, String fileKind, FileDamage damage) {}

  private final Path sampleDirectory;
  private final Pattern pathFilter;
  private final RandomGenerator random;
  private final Multiset<Case> completedCases = HashMultiset.create();

  /** The cases that {@link #hasOpenCase} has found, whose files may be gone by now. */
  private final Set<Case> openCases = new HashSet<>();

  /** Creates a sweep over the kinds of files in which {@code pathFilter} finds a match. */
  public FileSweep(Path sampleDirectory, Pattern pathFilter, RandomGenerator random) {
    this.sampleDirectory = sampleDirectory;
    this.pathFilter = pathFilter;
    this.random = random;
  }

  /**
   * Returns whether {@code fault} has met some kind of file less than {@code count} times, among
   * those that {@code dataDirectory} has now or had at an earlier call.
   */
  public boolean hasOpenCase(FaultKind fault, Path dataDirectory, int count) {
    try {
      openCases.addAll(listCases(fault, listEntriesByKind(dataDirectory)));
      openCases.removeIf(open -> completedCases.count(open) >= count);
      return openCases.stream().anyMatch(open -> open.fault() == fault);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Waits until the file of an open case exists, and forgets the cases if none appears. */
  void waitForOpenCase(FaultKind fault, Path dataDirectory)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (openCases.stream().anyMatch(open -> open.fault() == fault)
        && Collections.disjoint(openCases, listCases(fault, listEntriesByKind(dataDirectory)))) {
      if (System.nanoTime() - startNanos > FILE_TIMEOUT.toNanos()) {
        openCases.removeIf(open -> open.fault() == fault);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Copies the newest file of each kind, for a later {@link FileDamage#REPLACE}. */
  void saveSamples(Path dataDirectory) throws IOException {
    Files.createDirectories(sampleDirectory);
    for (Map.Entry<String, List<Entry>> kind : listEntriesByKind(dataDirectory).entrySet()) {
      Entry newest = kind.getValue().getLast();
      Path sample = getSamplePath(kind.getKey(), false);
      Path copy = sampleDirectory.resolve("copy");
      if (newest.attributes().isRegularFile() && copyIfPresent(newest.path(), copy)) {
        if (Files.exists(sample) && Files.mismatch(sample, copy) >= 0) {
          Files.move(
              sample, getSamplePath(kind.getKey(), true), StandardCopyOption.REPLACE_EXISTING);
        }
        Files.move(copy, sample, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  /** Applies the least tried damage, and returns a description. */
  String damageFile(FaultKind fault, Path dataDirectory) throws IOException {
    while (true) {
      Map<String, List<Entry>> entriesByKind = listEntriesByKind(dataDirectory);
      List<Case> cases = listCases(fault, entriesByKind);
      if (cases.isEmpty()) {
        throw new IOException("no file of %s matches %s".formatted(dataDirectory, pathFilter));
      }
      Collections.shuffle(cases, random);
      Case chosen = Collections.min(cases, Comparator.comparingInt(completedCases::count));
      List<Entry> entries = entriesByKind.getOrDefault(chosen.fileKind(), List.of());
      Path file =
          (random.nextBoolean() ? entries.getLast() : entries.get(random.nextInt(entries.size())))
              .path();
      try {
        String description =
            chosen
                .damage()
                .apply(
                    file, findOlderFile(chosen, file), sampleDirectory.resolve("deleted"), random);
        completedCases.add(chosen);
        return dataDirectory.relativize(file) + " " + description;
      } catch (IOException failure) {
        // A running node deletes files at any time.
        if (Files.exists(file)) {
          throw failure;
        }
      }
    }
  }

  private Path findOlderFile(Case chosen, Path file) throws IOException {
    Path sample = getSamplePath(chosen.fileKind(), false);
    Path previous = getSamplePath(chosen.fileKind(), true);
    return chosen.damage() == FileDamage.REPLACE
            && Files.exists(previous)
            && Files.mismatch(sample, file) < 0
        ? previous
        : sample;
  }

  private List<Case> listCases(FaultKind fault, Map<String, List<Entry>> entriesByKind) {
    List<Case> cases = new ArrayList<>();
    entriesByKind.forEach((kind, entries) -> {
      BasicFileAttributes attributes = entries.getLast().attributes();
      for (FileDamage damage : FileDamage.values()) {
        boolean isApplicable =
            switch (damage) {
              case DELETE -> true;
              case TRUNCATE, FLIP -> attributes.isRegularFile() && attributes.size() > 0;
              case REPLACE -> attributes.size() > 0 && Files.exists(getSamplePath(kind, false));
            };
        if (isApplicable) {
          cases.add(new Case(fault, kind, damage));
        }
      }
    });
    return cases;
  }

  /**
   * Lists the files and directories of each kind from oldest to newest, apart from temporary ones.
   */
  private Map<String, List<Entry>> listEntriesByKind(Path dataDirectory) throws IOException {
    List<Entry> entries = new ArrayList<>();
    Files.walkFileTree(
        dataDirectory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            if (directory.endsWith("scratch") || directory.toString().endsWith(".damaged")) {
              return FileVisitResult.SKIP_SUBTREE;
            }
            return directory.equals(dataDirectory)
                ? FileVisitResult.CONTINUE
                : visitFile(directory, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            entries.add(new Entry(file, attributes));
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            return failure instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, failure);
          }
        });
    entries.sort(Comparator.comparing(entry -> entry.attributes().lastModifiedTime()));
    Map<String, List<Entry>> entriesByKind = new TreeMap<>();
    for (Entry entry : entries) {
      String kind =
          NUMBER.matcher(dataDirectory.relativize(entry.path()).toString()).replaceAll("N");
      if (!kind.endsWith(".tmp") && pathFilter.matcher(kind).find()) {
        entriesByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(entry);
      }
    }
    return entriesByKind;
  }

  private Path getSamplePath(String kind, boolean isPrevious) {
    return sampleDirectory.resolve(kind.replace('/', '_') + (isPrevious ? ".previous" : ""));
  }

  private static boolean copyIfPresent(Path source, Path target) throws IOException {
    try {
      Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
