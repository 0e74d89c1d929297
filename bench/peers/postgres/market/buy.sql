\set kind least(200, int(pow(201, random(0, 999999) / 1000000.0) - 0.5))
\set cost random(1, 10000)
\set me random(0, 999)
\set id 0
\set price 0
-- The last row sets the variables.
select * from (select * from listing where kind = :kind and price <= :cost order by price, id limit 20) page order by random() \aset
call buy(:me, :id, :price);
