# Two limits on slow links that remain

Both were known from `flow-control.md`, and now have expected-failure tests in `slow_links::known_issues`. The figures are from the simulator.

| Case | Result |
|---|---|
| 1,000 stalled versions, 2 Mbit/s, one holder down | Their queries use 1.98 Mbit/s. Signing still took at most 94 ms, because the queries have a window |
| A rebuild of 3,000 shares at 300 kbit/s | Ends after 112 s |
| The same at 100 kbit/s | 218 shares after 900 s, and no peer's inventory has arrived |

A longer backoff would free the link. It was not built: a paused holder that resumes opens no new link, so nothing would end the backoff early.
