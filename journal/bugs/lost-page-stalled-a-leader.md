# One lost page kept a leader from ordering a list

Status: fixed. The simulator found it: seed 629 on `2a12c781`.

**How it showed.** The leader's bulk lane lost 30% of its frames. Three regions with sound links among them got `unknown` for one list for 14 s.

**Cause.** The leader lacked edits of the list, which came in four pages. One was lost. A page is asked for again only once a poll has overtaken it, and half the polls were lost too.
Polls soon come only every two seconds, in case the page merely queues. Meanwhile that download kept the other peers' copies waiting.

**Fix.** If a link's last page was quick, polls keep their first pace for three seconds.

**Test.** `a_page_that_a_quick_link_has_lost_is_polled_for_more_often_than_one_that_may_queue`.

**Cost.** A link that is suddenly capped carries about five more polls for each download that has asked for a page.
