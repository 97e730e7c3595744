package org.nunatak.sparql;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.bulk.HeldLoad;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LogRecord;
import org.nunatak.query.access.ChangeLog;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.sparql.evaluation.DatasetClause;
import org.nunatak.sparql.evaluation.Evaluation;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.evaluation.QueryShape;
import org.nunatak.sparql.inference.InferenceCompiler;
import org.nunatak.sparql.syntax.Nesting;
import org.nunatak.storage.key.IndexOrder;

/** Runs queries as if a held load were published. Thread-safe and blocking. */
public final class PreviewService {
  private static final int NAMED_FAILURE_LIMIT = 20;

  private final QueryRunner runner;
  private final InferenceCompiler inference;
  private final BiFunction<String, RequestOptions, ParsedQuery> parser;

  PreviewService(
      QueryRunner runner,
      InferenceCompiler inference,
      BiFunction<String, RequestOptions, ParsedQuery> parser) {
    this.runner = runner;
    this.inference = inference;
    this.parser = parser;
  }

  /** Streams the result. It is that of no snapshot, so {@code sink} is told of none. */
  public void executeQuery(
      HeldLoad load,
      ParsedQuery query,
      RequestOptions options,
      ResultFormat format,
      ResponseSink sink) {
    try (Snapshot preview = load.openPreview(runner.openSnapshot(options))) {
      evaluateQuery(
          preview,
          null,
          query,
          options,
          (shape, evaluation) -> {
            shape.writeResult(evaluation, query.variableNames, format, sink);
            return true;
          });
    }
    sink.finishOutput();
  }

  public String explainQuery(
      HeldLoad load, ParsedQuery query, RequestOptions options, boolean analyzes) {
    try (Snapshot preview = load.openPreview(runner.openSnapshot(options))) {
      return evaluateQuery(
          preview,
          null,
          query,
          options,
          (shape, evaluation) -> shape.explainPlan(evaluation, analyzes));
    }
  }

  /** Fails with {@code INVALID_INPUT} unless {@code text} consists of ASK queries. */
  public void checkSyntax(String text, RequestOptions options) {
    Assertion.splitText(text).forEach(assertion -> parseAssertion(assertion, options));
  }

  /**
   * Fails with {@code INVALID_INPUT} unless each ASK query of {@code texts} is true once {@code
   * record} is applied to the committed {@code position}.
   */
  public void checkAssertions(
      HeldLoad load,
      LogRecord.Publish record,
      long position,
      List<String> texts,
      RequestOptions options) {
    List<Assertion> assertions =
        texts.stream().flatMap(text -> Assertion.splitText(text).stream()).toList();
    if (assertions.isEmpty()) {
      return;
    }
    List<String> failedNames = new ArrayList<>();
    try (Snapshot preview =
            load.openPreview(
                Futures.await(
                    runner
                        .getGateway()
                        .openPeerSnapshot(position)
                        .thenCompose(opened -> opened.authorizeRead(options.deadline()))));
        QueryMemory memory = runner.getEngine().createMemory(options.deadline());
        ChangeLog corrections = new ChangeLog(memory)) {
      LogRecord.Commit correction = record.correction();
      if (correction != null) {
        corrections.appendQuads(
            correction.retractions(),
            correction.retractions().length / IndexOrder.COLUMN_COUNT,
            0,
            false);
        corrections.appendQuads(
            correction.adds(), correction.adds().length / IndexOrder.COLUMN_COUNT, 0, true);
      }
      ChangeLog.Overlay overlay = correction == null ? null : corrections.createOverlay();
      for (Assertion assertion : assertions) {
        preview.renewPin();
        if (!evaluateQuery(
            preview,
            overlay,
            parseAssertion(assertion, options),
            options,
            QueryShape::hasSolution)) {
          failedNames.add(assertion.name());
        }
      }
    }
    if (!failedNames.isEmpty()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "%d of %d assertions are false: %s"
              .formatted(
                  failedNames.size(),
                  assertions.size(),
                  String.join(", ", Iterables.limit(failedNames, NAMED_FAILURE_LIMIT))));
    }
  }

  private ParsedQuery parseAssertion(Assertion assertion, RequestOptions options) {
    ParsedQuery query;
    try {
      query = parser.apply(assertion.query(), options);
    } catch (StoreException failure) {
      throw new StoreException(
          failure.getCode(),
          "the assertion at %s is invalid: %s".formatted(assertion.name(), failure.getMessage()));
    }
    if (query.getForm() != QueryForm.ASK) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the assertion at %s is a %s query, expected ASK"
              .formatted(assertion.name(), query.getForm()));
    }
    return query;
  }

  private <T> T evaluateQuery(
      Snapshot preview,
      ChangeLog.@Nullable Overlay overlay,
      ParsedQuery query,
      RequestOptions options,
      BiFunction<QueryShape, Evaluation, T> action) {
    return Nesting.guardStack(() -> {
      try (MemoryAccount memory = options.deadline().getMemory().openChild("its schema")) {
        QueryShape shape =
            (options.usesInference()
                    ? inference.compilePreview(query.shape, preview, options, memory)
                    : query.shape)
                .preparePreview(runner.getEngine());
        Evaluation evaluation =
            runner
                .createEvaluation(preview, options)
                .setOverlay(overlay)
                .setDataset(DatasetClause.fromOptions(options, shape.getDataset()));
        return action.apply(shape, shape.bindParameters(evaluation, query.parameters));
      }
    });
  }
}
