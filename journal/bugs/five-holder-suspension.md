# One failed five-holder attempt suspended the protocol for 5 s

A model review of `hot-key.toml` found 3,156 failed requests before any fault. The key's rate needs the five-holder protocol, and one abort moved
all its requests to three holders for 5 to 6 s. A stall did so for 1 to 2 s, and the resulting overload causes further stalls.

**Fix.** A suspension lasts 20 ms. Then a single request tries five holders, and the next suspension, twice as long, starts with it. Any success
ends it. The limit is 1 s. No rule of S8 depends on the duration: a corrupt coordinator could always start attempts at any rate.

**Cost.** While a holder misbehaves, about one request per second and coordinator takes a failed attempt first, instead of a burst every 5 s.

**Test.** `five_holder::fallback::single_fault_moves_only_a_few_requests_to_the_fallback`. Without the fix, one abort moved 200 of 200 requests. The
scenario was not measured again with this change, for lack of an idle machine.
