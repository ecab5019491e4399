# One late response suspended the five-holder protocol for 1 s

One of 3 runs of `hot-key.toml` had 4,980 late requests from the start of its load, and a quarter more traffic. So it had used three holders for about
a second, although `bugs/five-holder-suspension.md` had shortened the suspension. A model then searched for other suspensions.

**Cause.** If a hedge ended before a holder's first response, that holder counted as unreliable for 1 s. Only a five-holder signature could end
this early, and none started. In the simulator, one lost nonce point moved 196 of 200 requests to the fallback. That this caused the failed run is not proven.

**Fix.** The suspension lasts 20 ms, and doubles until a success.

**Wrong guess.** With that alone, a distant holder that withholds every point stalled 83 of 200 requests. So 25 round trips are added, up to 1 s.

**Test.** `five_holder::fallback::single_late_point_moves_only_a_few_requests_to_the_fallback`.
