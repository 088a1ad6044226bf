# A fix changed what two kinds of old index compute

Status: mended

**Found by** a tester of SQL, in 93acc947. No release has it.

**How it showed.** After the upgrade `check_index` got `XX002`, and a unique index took a duplicate. Its function used a strict aggregate over a domain, or passed `ARRAY(SELECT ..)` of an array's domain to an overloaded function. An old view of the second kind called the other overload.

**Cause.** That commit rounded an aggregate's first input, and dropped the domain of a stack of arrays, under the rules of version 6 too.

**Fix.** Those rules do neither. Nor is the domain dropped in a view or a standard body that [chooses overloads as of old](old-definition-changes-its-overload.md).

**Test.** `an_index_keeps_the_results_of_the_release_that_built_it`, and `an_old_definition_takes_a_stack_of_a_domains_arrays_for_that_domain`.
