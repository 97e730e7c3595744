import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.reasoner.ReasonerRegistry;
import org.apache.jena.riot.RDFDataMgr;
import org.apache.jena.sys.JenaSystem;
import org.apache.jena.vocabulary.RDF;

/**
 * Adds the triples that the LUBM ontology entails to the generator's output, so that no store needs
 * inference. The generator writes one file per department, and no entailment spans two of them. Run
 * it as: java -cp NUNATAK_JAR MaterializeLubm.java ONTOLOGY INPUT_DIRECTORY OUTPUT_DIRECTORY
 */
final class MaterializeLubm {
  private static final int OUTPUT_FILE_COUNT = 16;

  public static void main(String[] arguments) throws IOException {
    JenaSystem.init();
    List<Path> inputFiles;
    try (Stream<Path> files = Files.list(Path.of(arguments[1]))) {
      inputFiles = files.sorted().toList();
    }
    Path outputDirectory = Files.createDirectories(Path.of(arguments[2]));
    IntStream.range(0, OUTPUT_FILE_COUNT)
        .parallel()
        .forEach(index -> writePart(arguments[0], inputFiles, index, outputDirectory));
  }

  private static void writePart(String ontology, List<Path> files, int part, Path directory) {
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("part-" + part + ".nt.gz")))) {
      for (int index = part; index < files.size(); index += OUTPUT_FILE_COUNT) {
        // With bindSchema, the reasoner misses the classes that are defined as intersections.
        Graph graph = RDFDataMgr.loadGraph(ontology);
        RDFDataMgr.read(graph, files.get(index).toString());
        Graph closure = ReasonerRegistry.getOWLMicroReasoner().bind(graph);
        RDFDataMgr.writeTriples(output, closure.find().filterKeep(MaterializeLubm::isFact));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Rejects the schema and the memberships in anonymous or built-in classes. */
  private static boolean isFact(Triple triple) {
    Node predicate = triple.getPredicate();
    Node term = predicate.equals(RDF.Nodes.type) ? triple.getObject() : predicate;
    return term.isURI() && term.getURI().contains("/univ-bench.owl#");
  }
}
