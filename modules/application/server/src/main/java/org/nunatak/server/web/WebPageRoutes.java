package org.nunatak.server.web;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import java.io.IOException;
import java.net.URL;
import java.util.Map;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;

/** The query editor and the dashboard. The files hold no data, so they need no role. */
public final class WebPageRoutes {
  private static final String YASGUI_DIRECTORY =
      "/META-INF/resources/webjars/zazuko__yasgui/4.5.0/build/";
  private static final Map<String, String> MEDIA_TYPES_BY_EXTENSION =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** Scripts and connections are limited to this node; the editor needs inline styles. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private WebPageRoutes() {}

  public static void addTo(Routes routes) {
    routes.add(
        "GET", "/", Role.NONE, exchange -> sendFile(exchange, "index.html"), Routes.ANY_PARAMETER);
    routes.add(
        "GET",
        "/assets/*",
        Role.NONE,
        exchange -> sendFile(exchange, exchange.getPath().substring("/assets/".length())),
        Routes.ANY_PARAMETER);
  }

  private static void sendFile(HttpExchange exchange, String name) throws IOException {
    URL resource =
        name.matches("[a-z-]+(\\.min)?\\.(html|css|js|svg)")
            ? WebPageRoutes.class.getResource(
                name.startsWith("yasgui.min.") ? YASGUI_DIRECTORY + name : name)
            : null;
    if (resource == null) {
      throw new HttpException(404, "no asset is named " + name);
    }
    exchange.setHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    // The files of two versions must not mix after an upgrade.
    exchange.setHeader("Cache-Control", "no-cache");
    String extension = name.substring(name.lastIndexOf('.') + 1);
    Resources.copy(
        resource,
        exchange.openResponseBody(requireNonNull(MEDIA_TYPES_BY_EXTENSION.get(extension))));
  }
}
