import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.jena.riot.RDFDataMgr;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.exec.QueryExec;
import org.apache.jena.sparql.exec.RowSet;
import org.apache.jena.sparql.exec.RowSetRewindable;
import org.apache.jena.sparql.exec.http.QueryExecHTTP;
import org.apache.jena.sparql.resultset.ResultsCompare;
import org.nunatak.bench.driver.ReleaseTimeline;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.workload.EntitySampler;
import org.nunatak.bench.workload.KeyDistribution;
import org.nunatak.bench.workload.Query;
import org.nunatak.bench.workload.Shape;

/**
 * Compares an endpoint that holds generated files with Jena's in-memory engine on the same files,
 * term by term. Run it as: java -cp NUNATAK_JAR CompareWithJena.java QUERY_URL FILE...
 */
final class CompareWithJena {
  private static final int INTERACTIVE_INSTANCE_COUNT = 20;

  public static void main(String[] arguments) throws IOException {
    String url = arguments[0];
    DatasetGraph dataset = DatasetGraphFactory.create();
    Arrays.stream(arguments).skip(1).forEach(file -> RDFDataMgr.read(dataset, file));
    LifeScienceGraph graph;
    ConnectionSettings settings = new ConnectionSettings(Duration.ofMinutes(1), null, null);
    try (HttpConnection connection = new HttpConnection(List.of(URI.create(url)), 0, settings)) {
      graph = ReleaseTimeline.fetchGraph(connection);
    }
    EntitySampler sampler = new EntitySampler(graph, KeyDistribution.createZipf(0.5));
    SplittableRandom random = new SplittableRandom();
    List<Query> queries =
        Stream.concat(
                Shape.createInteractiveShapes().stream()
                    .flatMap(shape -> Stream.generate(() -> shape).limit(INTERACTIVE_INSTANCE_COUNT)),
                Shape.createAnalyticShapes().stream())
            .map(shape -> shape.createQuery(graph, sampler, random))
            .toList();
    List<Query> differing =
        queries.parallelStream().filter(query -> !compareAnswers(dataset, url, query)).toList();
    differing.forEach(query -> System.out.println("Different answer:\n" + query.text()));
    System.out.printf(
        "%d triples, %d queries, %d different answers%n",
        dataset.getDefaultGraph().size(), queries.size(), differing.size());
    System.exit(differing.isEmpty() ? 0 : 1);
  }

  private static boolean compareAnswers(DatasetGraph dataset, String url, Query query) {
    RowSet expected = fetchRows(QueryExec.dataset(dataset).query(query.text()).build());
    RowSet actual = fetchRows(QueryExecHTTP.service(url).query(query.text()).build());
    return query.shape().isOrdered()
        ? ResultsCompare.equalsByTermAndOrder(expected, actual)
        : ResultsCompare.equalsByTerm(expected, actual);
  }

  private static RowSetRewindable fetchRows(QueryExec execution) {
    try (execution) {
      return execution.select().rewindable();
    }
  }
}
