package io.quorate.acceptance.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium. Its screenshots stay in testing/acceptance/target/screenshots, for people to look at. */
public final class Browser implements AutoCloseable {
    private static final String PURPOSE = "the console's tests in a browser";

    // It warns that it has no typed bindings for this version of the browser. None are used.
    private static final Logger DEVTOOLS_LOG = Logger.getLogger("org.openqa.selenium.devtools");

    private final ChromeDriver driver;

    public Browser() {
        DEVTOOLS_LOG.setLevel(Level.SEVERE);
        ChromeOptions options = new ChromeOptions()
                .setBinary(Tools.require(PURPOSE, "chromium", "chromium-browser", "google-chrome")
                        .toFile())
                .addArguments("--headless", "--disable-gpu", "--disable-dev-shm-usage", "--window-size=1280,1400")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-quic")
                // Stands in for an attacker's name server.
                .addArguments("--host-resolver-rules=MAP rebound.example 127.0.0.1");
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox");
        }
        File program = Tools.require(PURPOSE, "chromedriver").toFile();
        driver = new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(program).build(), options);
    }

    public void open(String url) {
        driver.get(url);
    }

    /** In one step, since the page may change between finding a link and following it. */
    public void click(String linkText) {
        script("[...document.links].find(link => link.innerText === arguments[0]).click()", linkText);
    }

    /** What a reader sees in the elements, joined. */
    public String text(String selector) {
        return (String) script(
                "return [...document.querySelectorAll(arguments[0])].map(each => each.innerText).join('\\n')",
                selector);
    }

    /** Never reloads, so what appears has come by the page's own updates. */
    public void awaitText(String selector, String wanted) {
        try {
            Lab.awaitUntil(selector + " says " + wanted, () -> text(selector).contains(wanted));
        } catch (AssertionError e) {
            throw new AssertionError("the page says: " + text("body") + complaints(), e);
        }
    }

    public Object script(String source, Object... arguments) {
        return driver.executeScript(source, arguments);
    }

    /** Errors in scripts, refusals by the security policy, and requests that failed, since the last call. */
    public List<String> complaints() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    public void photographOnce(String name) throws IOException {
        Path folder = Files.createDirectories(Checkout.ROOT.resolve("testing/acceptance/target/screenshots"));
        Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    /** In light and in dark, which must differ. */
    public void photograph(String name) throws IOException {
        Set<Object> backgrounds = new HashSet<>();
        for (String scheme : List.of("dark", "light")) {
            driver.executeCdpCommand(
                    "Emulation.setEmulatedMedia",
                    Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", scheme))));
            backgrounds.add(script("return getComputedStyle(document.body).backgroundColor"));
            photographOnce(name + "-" + scheme);
        }
        assertThat(backgrounds).hasSize(2);
    }

    @Override
    public void close() {
        driver.quit();
    }
}
