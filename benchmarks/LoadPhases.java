import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;

/**
 * Prints, for each phase of each load that {@code phases.sh} recorded, when the nodes finished it and
 * how their cores were used until 90% of them had.
 *
 * <p>Usage: {@code java benchmarks/LoadPhases.java DIRECTORY NODE_COUNT NODE_CORES}
 */
public final class LoadPhases {
  /** Columns of {@code /proc/stat}, in ticks. */
  private static final int IDLE = 3;

  private static final int IO_WAIT = 4;
  private static final int STOLEN = 7;

  /** The cores are sampled too rarely for a shorter phase. */
  private static final long MIN_MEASURED_MILLIS = 1000;

  /** A phase starts with the first call of one method, and ends on a node with its last of another. */
  private record Phase(String name, String firstMethod, String lastMethod) {}

  private static final List<Phase> PHASES =
      List.of(
          new Phase("parse", "addPart", "sort"),
          new Phase("stage", "stage", "stage"),
          new Phase("merge", "sealLoad", "finishSeal"),
          new Phase("publish", "publishLoad", "publishLoad"));

  /** An interval in epoch milliseconds. */
  private record Interval(String name, long start, long end) {
    long getOverlap(long otherStart, long otherEnd) {
      return Math.max(0, Math.min(end, otherEnd) - Math.max(start, otherStart));
    }
  }

  private record CpuSample(long time, long millis, String use, String threadGroup, boolean isLoad) {}

  private record Node(
      int index,
      List<Interval> calls,
      List<Interval> waits,
      List<CpuSample> samples,
      NavigableMap<Long, long[]> ticksByTime) {

    /** Returns the increase of each column of {@code /proc/stat}, as a share of their sum. */
    double[] getCoreShares(long start, long end) {
      long[] first = ticksByTime.floorEntry(start).getValue();
      long[] last = ticksByTime.higherEntry(end).getValue();
      double total = Arrays.stream(last).sum() - Arrays.stream(first).sum();
      double[] shares = new double[first.length];
      Arrays.setAll(shares, column -> (last[column] - first[column]) / total);
      return shares;
    }

    List<CpuSample> listSamples(long start, long end) {
      return samples.stream().filter(sample -> start <= sample.time && sample.time < end).toList();
    }

    double getLoadCpuSeconds(long start, long end) {
      return listSamples(start, end).stream().filter(CpuSample::isLoad).mapToLong(CpuSample::millis).sum() / 1e3;
    }
  }

  private record Completion(Node node, long time) {}

  private final List<Node> nodes = new ArrayList<>();
  private final int nodeCoreCount;

  private LoadPhases(Path directory, int nodeCount, int nodeCoreCount) throws IOException {
    this.nodeCoreCount = nodeCoreCount;
    for (int index = 0; index < nodeCount; index++) {
      Node node = new Node(index, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
      try (RecordingFile recording = new RecordingFile(directory.resolve("node-" + index + ".jfr"))) {
        while (recording.hasMoreEvents()) {
          addEvent(node, recording.readEvent());
        }
      }
      nodes.add(node);
    }
    for (String line : Files.readAllLines(directory.resolve("cores.txt"))) {
      long[] fields = Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray();
      int nodeIndex = (int) fields[1] / nodeCoreCount;
      if (nodeIndex < nodeCount) {
        long[] ticks = nodes.get(nodeIndex).ticksByTime.computeIfAbsent(fields[0], _ -> new long[STOLEN + 1]);
        Arrays.setAll(ticks, column -> ticks[column] + fields[column + 2]);
      }
    }
  }

  public static void main(String[] arguments) throws IOException {
    new LoadPhases(Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2])).printLoads();
  }

  private static void addEvent(Node node, RecordedEvent event) {
    long start = event.getStartTime().toEpochMilli();
    long end = event.getEndTime().toEpochMilli();
    String type = event.getEventType().getName();
    if (type.equals("jdk.MethodTrace")) {
      node.calls.add(new Interval(event.<RecordedMethod>getValue("method").getName(), start, end));
      return;
    }
    List<RecordedMethod> methods =
        event.getStackTrace() == null
            ? List.of()
            : event.getStackTrace().getFrames().stream().map(frame -> frame.getMethod()).toList();
    List<RecordedMethod> loadMethods =
        methods.stream()
            .filter(method -> isLoadClass(method.getType().getName()))
            .filter(method -> !method.isHidden() && !method.getName().startsWith("lambda$new"))
            .toList();
    if (type.equals("jdk.CPUTimeSample")) {
      String threadGroup = event.getThread() == null ? "" : String.valueOf(event.getThread().getJavaName());
      node.samples.add(
          new CpuSample(
              start,
              event.getDuration("samplingPeriod").toMillis(),
              methods.isEmpty() ? "" : classifyTopFrame(methods.getFirst().getType().getName()),
              threadGroup.replaceAll("[-#\\d]+$", ""),
              !loadMethods.isEmpty()));
    } else if (!loadMethods.isEmpty() && methods.stream().noneMatch(LoadPhases::isIdleWorker)) {
      RecordedMethod method = loadMethods.getFirst();
      String className = method.getType().getName().replaceAll(".*[.$]", "");
      node.waits.add(new Interval(className + "." + method.getName().replaceAll("lambda\\$|\\$\\d+", ""), start, end));
    }
  }

  private static boolean isIdleWorker(RecordedMethod method) {
    return method.getName().equals("getTask") && method.getType().getName().endsWith(".ThreadPoolExecutor");
  }

  private static boolean isLoadClass(String name) {
    return name.startsWith("org.nunatak.load.") || name.startsWith("org.nunatak.storage.staging.");
  }

  private static String classifyTopFrame(String className) {
    if (className.matches("sun\\.nio\\.ch\\.(Socket|EPoll|EventFD|Net).*")) {
      return "sockets";
    }
    return className.matches("sun\\.nio\\.(ch\\.(Unix)?File|fs\\.).*|java\\.io\\.(RandomAccess)?File.*") ? "files" : "";
  }

  /** A load lasts from the first part after the previous publication until the next one. */
  private void printLoads() {
    List<Interval> calls =
        nodes.stream().flatMap(node -> node.calls.stream()).sorted(Comparator.comparingLong(Interval::start)).toList();
    List<Long> starts = new ArrayList<>();
    boolean isPublished = true;
    for (Interval call : calls) {
      if (call.name.equals("addPart") && isPublished) {
        starts.add(call.start);
        isPublished = false;
      }
      isPublished |= call.name.equals("publishLoad");
    }
    starts.add(Long.MAX_VALUE);
    System.out.println("phase nodes start 50% 90% last (s) | compute send disk idle stolen (%)");
    for (int index = 0; index + 1 < starts.size(); index++) {
      Interval load = new Interval("load " + index, starts.get(index), starts.get(index + 1));
      System.out.println(load.name);
      PHASES.forEach(phase -> printPhase(load, phase));
    }
  }

  private void printPhase(Interval load, Phase phase) {
    long start =
        nodes.stream()
            .flatMap(node -> listCalls(node, load, phase.firstMethod).stream())
            .mapToLong(Interval::start)
            .min()
            .orElse(0);
    List<Completion> completions = new ArrayList<>();
    for (Node node : nodes) {
      listCalls(node, load, phase.lastMethod).stream()
          .mapToLong(Interval::end)
          .max()
          .ifPresent(time -> completions.add(new Completion(node, time)));
    }
    if (completions.isEmpty()) {
      System.out.println(phase.name + " did not end");
      return;
    }
    completions.sort(Comparator.comparingLong(Completion::time));
    long end = getPercentile(completions, 0.9).time;
    Completion last = completions.getLast();
    System.out.printf(
        "%s %d %.1f %.1f %.1f %.1f",
        phase.name,
        completions.size(),
        (start - load.start) / 1e3,
        (getPercentile(completions, 0.5).time - load.start) / 1e3,
        (end - load.start) / 1e3,
        (last.time - load.start) / 1e3);
    if (end - start > MIN_MEASURED_MILLIS) {
      printCoreUse(start, end);
      printLastNode(completions, start);
    } else {
      System.out.println();
    }
  }

  private static List<Interval> listCalls(Node node, Interval load, String method) {
    return node.calls.stream()
        .filter(call -> call.name.equals(method) && load.start <= call.start && call.start < load.end)
        .toList();
  }

  private static <T> T getPercentile(List<T> sortedValues, double fraction) {
    return sortedValues.get((int) Math.ceil(fraction * sortedValues.size()) - 1);
  }

  /** All nodes count, also those without a part in the phase. */
  private void printCoreUse(long start, long end) {
    double coreMillis = (double) (end - start) * nodeCoreCount * nodes.size();
    List<CpuSample> samples = nodes.stream().flatMap(node -> node.listSamples(start, end).stream()).toList();
    Map<String, Long> millisByUse = sumMillis(samples, CpuSample::use);
    double sockets = millisByUse.getOrDefault("sockets", 0L) / coreMillis;
    double files = millisByUse.getOrDefault("files", 0L) / coreMillis;
    double disk = files + getMeanShare(start, end, IO_WAIT);
    double idle = getMeanShare(start, end, IDLE);
    double stolen = getMeanShare(start, end, STOLEN);
    System.out.printf(
        " | %.0f %.0f %.0f %.0f %.0f%n",
        100 * (1 - sockets - disk - idle - stolen), 100 * sockets, 100 * disk, 100 * idle, 100 * stolen);
    Map<String, Long> millisByWait = new HashMap<>();
    for (Node node : nodes) {
      node.waits.forEach(wait -> millisByWait.merge(wait.name, wait.getOverlap(start, end), Long::sum));
    }
    System.out.println(" % of cores: " + formatLargest(sumMillis(samples, CpuSample::threadGroup), 100 / coreMillis, "%.0f"));
    System.out.println(" blocked/node: " + formatLargest(millisByWait, 1.0 / (end - start) / nodes.size(), "%.1f"));
  }

  /** Tells more work from a slower node: CPU seconds in the load's code, and the idle share of the cores. */
  private static void printLastNode(List<Completion> completions, long start) {
    Completion last = completions.getLast();
    List<Double> cpuSeconds =
        completions.stream().map(completion -> completion.node.getLoadCpuSeconds(start, completion.time)).sorted().toList();
    double[] shares = last.node.getCoreShares(start, last.time);
    System.out.printf(
        " last: node %d, %.1f CPU s (median %.1f), %.0f%% idle%n",
        last.node.index, last.node.getLoadCpuSeconds(start, last.time), getPercentile(cpuSeconds, 0.5), 100 * shares[IDLE]);
  }

  private double getMeanShare(long start, long end, int column) {
    return nodes.stream().mapToDouble(node -> node.getCoreShares(start, end)[column]).average().orElseThrow();
  }

  private static Map<String, Long> sumMillis(List<CpuSample> samples, Function<CpuSample, String> getKey) {
    return samples.stream().collect(Collectors.groupingBy(getKey, Collectors.summingLong(CpuSample::millis)));
  }

  private static String formatLargest(Map<String, Long> values, double factor, String numberFormat) {
    return values.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(3)
        .map(entry -> entry.getKey() + " " + numberFormat.formatted(entry.getValue() * factor))
        .collect(Collectors.joining(", "));
  }
}
